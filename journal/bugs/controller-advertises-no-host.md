# A controller starts with the unit's empty `HOST_ADDRESS`

- **Found by:** a run of the systemd units' command lines with the shipped `ampgrant.env`, made by a model.
- **Symptom:** The controller started and advertised `:7420`, at which a gateway or api node on another machine dials itself.
- **Cause:** The check for an address without a host covered only the default of `--advertise`, and the unit always passes that flag.
- **Fix:** The flag's value is checked too, and the error names `HOST_ADDRESS`.
- **Test:** `TestErrorsHaveTheirExitCodeAndNameTheCause`.
- **Cost:** A cluster on one machine that skipped this step of the guide must set the variable. The changelog says so.
