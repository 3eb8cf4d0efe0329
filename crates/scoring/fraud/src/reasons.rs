//! The two parts of a score, in sentences whose every figure an analyst can count.

use tidewater_api::{Contributor, Explanation, Reason, RingParts};
use tidewater_inquiry::{balance, counted};

use crate::scoring::{BUSY_CALLS_MIN, BUSY_DEGREE, HUB_DEGREE, SCORE_MAX};

/// The explanation must still have all its contributors. Each reason names at most `limit` of them.
pub fn reasons(explanation: &Explanation, limit: usize) -> Vec<Reason> {
    let Explanation { profile, ring, ring_share, degree, live_ties, ref contributors, .. } = *explanation;
    let reason = |text: String, points: u64, is_named: &dyn Fn(&Contributor) -> bool| {
        let named = contributors.iter().filter(|it| is_named(it)).map(|it| it.contact.profile.id);
        Reason { text, points: points as i64, contacts: named.take(limit).collect() }
    };
    let flagged = contributors.iter().filter(|it| it.contact.profile.flagged).count();
    let exposing = contributors.iter().filter(|it| it.exposure > 0).count();
    let mut reasons = Vec::new();
    if profile.flagged {
        reasons.push(reason("An analyst has flagged it.".into(), profile.risk, &|_| false));
    } else if exposing > 0 {
        let text = format!(
            "Analysts have flagged {flagged} of its {}, and risk comes through {} more.",
            counted(live_ties, "live contact"),
            exposing - flagged
        );
        reasons.push(reason(text, profile.risk, &|it| it.exposure > 0));
    } else if live_ties > 0 {
        let text = format!("No risk from a flag comes through its {}.", counted(live_ties, "live contact"));
        reasons.push(reason(text, 0, &|_| false));
    }
    if let Some(RingParts { size, flagged, .. }) = ring {
        let text = format!("It is in a ring of {}, with {flagged} flagged.", counted(size, "number"));
        reasons.push(reason(text, ring_share, &|it| it.contact.profile.community == profile.community));
    }
    reasons.sort_by_key(|reason| -reason.points);
    // Without this, a low score would seem to say that none of the contacts is flagged.
    if live_ties < degree && !profile.flagged {
        let text = format!(
            "This score leaves out {} of its {}, flagged or not. A contact is not live if either number has over \
             {HUB_DEGREE} contacts, or if either has over {BUSY_DEGREE} and they have had fewer than {BUSY_CALLS_MIN} calls.",
            degree - live_ties,
            counted(degree, "contact")
        );
        reasons.push(reason(text, 0, &|_| false));
    }
    balance(reasons, profile.score, format!("No score is above {SCORE_MAX}."))
}
