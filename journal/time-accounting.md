# Where the time goes

One machine cannot hold 600,000 chargers, so it leaves this question: with 50,000 changes/s on 16 machines of 8 cores,
which stage takes the time of a change and of a takeover, and how far is each from what the hardware allows?
