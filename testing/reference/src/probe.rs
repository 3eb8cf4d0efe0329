//! Models for tests, under which a wrong feature shows in a score whatever the built-in model asks about.

use serde_json::{Value, json};
use tidewater_model::hash::mix_all;

/// Every feature that comes from the fields of calls.
pub fn features_of_fields() -> impl Iterator<Item = &'static str> {
    "has_fields voice_calls seconds texts text_share unanswered unanswered_share short_share mean_seconds handsets cells
     days span_days busiest_day busiest_day_share busiest_hour busiest_hour_share active_hours hourly_records
     hourly_seconds hours_of_day quiet_share shift_share utc_00_share utc_04_share utc_08_share utc_12_share utc_16_share
     utc_20_share abroad_calls abroad_share abroad_seconds abroad_seconds_share abroad_mean_seconds abroad_longest
     abroad_days abroad_busiest_day abroad_busiest_day_share abroad_callees costly_seconds costly_share costly_number
     shared_handsets handset_sims handset_all_sims handset_flagged handset_suspect_share handset_suspects"
        .split_whitespace()
}

/// The file of a model that gives arbitrary points for each of [`features_of_fields`] and a few others. Its scores spread
/// widely enough that some subscribers are suspects and some are dropped.
pub fn model_of_every_field(rounds: u64, seed: u64) -> String {
    let round = |round: u64| {
        let features = features_of_fields().chain(["level", "all.top_level", "triangles"]);
        let trees = features.zip(0..).map(move |(name, number)| {
            let draw = move |what: u64, count: u64| mix_all([seed, round, number, what]) % count;
            let thresholds = [0, 1 + draw(0, 2), 3 + draw(1, 8), 11 + draw(2, 30), 41 + draw(3, 59)];
            let spread = if name.starts_with("handset_") { 50 } else { 20 };
            let leaves = Vec::from_iter((10..42).map(|leaf| draw(leaf, 2 * spread) as i64 - spread as i64 - 3));
            let fields = [None, None, Some(true), Some(true), Some(false)][draw(4, 5) as usize];
            json!({"fields": fields, "splits": thresholds.map(|it| (name, it)), "leaves": leaves})
        });
        Value::from_iter(trees)
    };
    json!({"version": 5, "costly": "1+88216", "rounds": Vec::from_iter((0..rounds).map(round))}).to_string()
}
