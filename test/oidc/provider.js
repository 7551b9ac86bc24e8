// Usage: node provider.js PORT REDIRECT_URI...
// Any password is accepted. The login "ada+staff+north" is ada@example.com in the groups staff and north.

import Provider from "oidc-provider";

const [port, ...redirectURIs] = process.argv.slice(2);
const provider = new Provider(`http://127.0.0.1:${port}`, {
  clients: [
    { client_id: "ampgrant", client_secret: "secret", redirect_uris: redirectURIs },
    { client_id: "other", client_secret: "secret", redirect_uris: redirectURIs },
  ],
  claims: { email: ["email", "email_verified"], profile: ["groups"] },
  conformIdTokenClaims: false,
  findAccount(_, sub) {
    const [name, ...groups] = sub.split("+");
    return { accountId: sub, claims: () => ({ sub, email: `${name}@example.com`, email_verified: true, groups }) };
  },
});
// The library's login page imports a web font, which a test must not fetch.
provider.use(async (context, next) => {
  context.set("Content-Security-Policy", "default-src 'self'");
  await next();
});
provider.listen(Number(port), "127.0.0.1", () => console.log("listening"));
