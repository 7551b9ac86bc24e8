# Nothing slowed writers when controllers fell behind

- **Cases:** `load-controller-loss-under-load`, `load-batches-by-several-tokens`. Found by the independent stress test, run by a model.
