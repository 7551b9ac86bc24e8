package chargeplan

// P has variants.
var P = struct{ Prior, Taper, Probe, Minutes, Margin, High, MinRatio, Finish, Target, Life, Rounds, Early, Cover, MinCount, W, D, H, Zero int64 }{D: 70, H: 25, Cover: 150, MinCount: 3, Life: 12, Taper: 1, Prior: 4, Minutes: 20, Margin: 30, MinRatio: 900}
