"""`key revoke FILE` revokes each device key in the file, or refuses the file.

The file has two unrelated device certificates. The first is self-signed with CA:TRUE, the default of `openssl req -x509`.
With --control each certificate is revoked from its own file.
"""

import datetime
import tempfile
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

import clients_support as support
import harness


def create_certificate(charger_id: str, is_ca: bool) -> bytes:
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, charger_id)])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, datetime.datetime(2020, 1, 1), datetime.datetime(2040, 1, 1))
    return builder.add_extension(x509.BasicConstraints(is_ca, None), True).sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def check_revocation() -> tuple[bool, str]:
    certificates = [create_certificate("a", True), create_certificate("b", False)]
    with support.start_cluster([harness.make_two_van_depot()]) as cluster, tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "leaked.crt")
        for content in certificates if support.IS_CONTROL else [b"".join(certificates)]:
            path.write_bytes(content)
            result = support.run_cli(cluster, "key", "revoke", str(path))
        revoked_count = len(cluster.send_request("GET", "/v1/revoked-keys")[1]["key_ids"])
    is_refused = result.returncode != 0 and not support.IS_CONTROL
    return is_refused or revoked_count == 2, f"expected a refusal or 2 revoked keys, got exit code {result.returncode} and {revoked_count}"


support.run_test(check_revocation)
