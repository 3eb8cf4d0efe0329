"""Writes `model.txt` and `predictions.csv`, with LightGBM's own log odds, into the working folder."""

from pathlib import Path

import lightgbm
import numpy as np

NAMES = ["all.contacts", "level", "texts", "out_share", "seconds", "cells", "triangles", "handset_sims"]

random = np.random.default_rng(1)
rows = random.integers(0, [256, 16, 3, 101, 90, 9, 40, 20], size=(4000, len(NAMES)))
log_odds = (rows / rows.max(axis=0) - 0.5) @ np.array([4, 4, 2, -4, 3, -3, 3, 3])
labels = random.logistic(size=len(rows)) < log_odds
options = {"objective": "binary", "max_depth": 5, "num_leaves": 20, "learning_rate": 0.5, "verbose": -1}
booster = lightgbm.train(options, lightgbm.Dataset(rows, labels, feature_name=NAMES), 4)
Path("model.txt").write_text(booster.model_to_string().split("\nfeature_importances")[0], encoding="utf-8")
table = np.c_[booster.predict(rows[:200], raw_score=True), rows[:200]]
np.savetxt("predictions.csv", table, "%.6g", ",", header=",".join(["log_odds", *NAMES]), comments="")
