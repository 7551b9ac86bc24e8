# An integer error code was reported over MQTT

- **Case:** `clients-bridge-mqtt-integer-error-code`
- **Found by:** the independent test of the clients, run by a model.
- **How it showed:** The code 65535 became an observed maximum of 655 A.
- **Cause:** Only the Modbus source knew those codes.
- **Fix:** The MQTT source refuses those of 16 and 32 bits.
- **Tests:** `TestIntegerErrorCodesOverMQTTAreNoNumbers`
- **Cost:** A true value of exactly 32767 or 65535 is skipped.
