# A float32 error code with a fraction was reported

- **Case:** `clients-bridge-float32-error-code`
- **Found by:** the independent test of the clients, run by a model.
- **How it showed:** The code 9999.9 became an observed maximum of 10,000 A.
- **Cause:** Codes were compared as float64.
- **Fix:** They are compared as float32.
- **Tests:** `TestErrorCodesMatchAsFloat32`
- **Cost:** None.
