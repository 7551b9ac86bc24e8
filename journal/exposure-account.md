# One account of exposure
