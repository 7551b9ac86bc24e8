# A paused bridge reported old messages

- **Case:** `clients-bridge-pause-reports-old-reading`
- **Found by:** the independent test of the clients, run by a model.
- **How it showed:** 260 A on 200 A after a pause of 20 s.
- **Cause:** A message was dated when it was read from the socket.
- **Fix:** See [The age of a reading](../reading-deadlines.md).
- **Tests:** `TestResponseAfterAPauseDatesNoMessage`, `TestReportEndsWithTheAgeOfItsMeasurement`
- **Cost:** A ping each second.
