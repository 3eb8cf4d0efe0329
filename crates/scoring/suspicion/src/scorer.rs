//! What analysts can ask about the score.

use async_trait::async_trait;
use serde::Serialize;
use tidewater_api::Reason;
use tidewater_inquiry::{
    EXPLAINED_CONTACTS_MAX, Inquiry, InquiryError, IsExample, Json, ScoreSchema, Scorer, shared_handsets, unpacked,
};
use tidewater_model::VertexId;
use tidewater_programs::{ModelFile, Row};

use crate::features::Contact;
use crate::fields::{FieldFacts, OtherUser};
use crate::reasons::Case;
use crate::rows::{RingRow, SubscriberRow};
use crate::standing::{HUB_DEGREE, SCORE_MAX, Standing};
use crate::{Model, Suspicion};

/// The [`Scorer`] of [`Suspicion`]. It explains a score by the model of the superstep that gave it.
#[derive(Clone, Copy, Debug)]
pub struct SuspicionScorer;

#[derive(Serialize)]
struct Explanation {
    id: VertexId,
    #[serde(flatten)]
    row: SubscriberRow,
    degree: usize,
    ring: Option<RingRow>,
    reasons: Vec<Reason>,
}

#[async_trait]
impl Scorer for SuspicionScorer {
    fn schema(&self) -> ScoreSchema {
        ScoreSchema {
            program: Suspicion::NAME,
            community: "community",
            score: "score",
            score_max: SCORE_MAX.into(),
            mark: "flagged",
            plain_columns: 5,
            plain_ring_columns: 4,
            member_degree_max: HUB_DEGREE,
        }
    }

    fn describe_ring(&self, summary: &Row) -> Json {
        Box::new(RingRow::from_row(*summary))
    }

    /// Anyone who is no suspect has its own number for a label, which suspects may have taken from it in an earlier round.
    fn is_member(&self, row: &Row) -> bool {
        Standing::new(0, false, false).after(SubscriberRow::from_row(*row).score as u16).is_suspect()
    }

    fn examples(&self, model: &ModelFile) -> Option<IsExample> {
        let examples = model.text().ok()?.parse::<Model>().ok()?.examples()?;
        Some(Box::new(move |id| examples.may_contain(id)))
    }

    async fn explain(&self, inquiry: &Inquiry, id: VertexId, limit: usize) -> Result<Json, InquiryError> {
        let result = inquiry.find(id).await?;
        let row = SubscriberRow::from_row(inquiry.row(&result));
        let own = inquiry.pin().contacts(&[&result], 0, 0).await?.remove(0);
        let degree = own.degree;
        let plainly = |text: String| vec![Reason { text, points: row.score as i64, contacts: Vec::new() }];
        let reasons = if row.cleared {
            plainly("An analyst has cleared it, so it scores 0.".into())
        } else if !row.scored {
            plainly(format!(
                "It is not scored: it has {degree} contacts, and this model, of version 3, scores nobody with over \
                 {HUB_DEGREE}. That says nothing in its favour. A model of version 4 scores it."
            ))
        } else if degree > EXPLAINED_CONTACTS_MAX {
            plainly(format!(
                "It has {degree} contacts. They all count towards its score, but over {EXPLAINED_CONTACTS_MAX} are too \
                 many to go through for its reasons."
            ))
        } else {
            let neighbours = inquiry.pin().contacts(&[&result], 0, degree).await?.remove(0).contacts;
            let results = inquiry.results_of(neighbours.iter().map(|neighbour| neighbour.id).collect()).await?;
            let pages = inquiry.pin().contacts(&Vec::from_iter(&results), 0, 0).await?;
            let model = model_of(inquiry)?;
            let busy_limit = model.version().triangle_limit();
            let contacts = neighbours.iter().zip(results.iter().zip(pages)).map(|(neighbour, (result, page))| {
                let standing = standing(SubscriberRow::from_row(inquiry.row(result)));
                let standing = standing.sized(busy_limit, page.degree, page.in_degree);
                (neighbour.id, Contact { weights: neighbour.calls, common: neighbour.common.into(), standing })
            });
            let mut fields = None;
            if model.reads_fields() {
                let activity = inquiry.pin().whole_activities(&[&result]).await?.remove(0);
                fields = field_facts(inquiry, &model, id, &activity).await?;
            }
            let own = standing(row).sized(busy_limit, degree, own.in_degree);
            let case = Case::new(&model, own, contacts.collect(), fields);
            if u64::from(case.score()) != row.score {
                return Err(InquiryError::Inconsistent("the last round does not give the score again"));
            }
            case.reasons(limit)
        };
        let is_member = self.is_member(&inquiry.row(&result));
        let ring = inquiry.ring(row.community).await?.filter(|_| is_member).map(RingRow::from_row);
        Ok(Box::new(Explanation { id, row, degree, ring, reasons }))
    }
}

/// `None` if the subscriber's packed activity is empty.
async fn field_facts(
    inquiry: &Inquiry,
    model: &Model,
    id: VertexId,
    activity: &[u8],
) -> Result<Option<FieldFacts>, InquiryError> {
    let activity = unpacked(inquiry.pin(), id, activity);
    let mut shared = Vec::<Vec<OtherUser>>::new();
    if model.reads_shared_handsets() {
        for others in shared_handsets(inquiry.pin(), &[activity]).await?.remove(0) {
            let results = inquiry.results_of(others).await?;
            let rows = results.iter().map(|it| (it.id, SubscriberRow::from_row(inquiry.row(it))));
            shared.push(rows.map(|(id, row)| (id, standing(row))).collect());
        }
    }
    Ok(FieldFacts::new(activity, model.costly(), shared))
}

/// What a subscriber showed in the last round, but for its size.
fn standing(row: SubscriberRow) -> Standing {
    Standing::new(0, row.flagged, row.cleared).at_level(row.level as u8)
}

fn model_of(inquiry: &Inquiry) -> Result<Model, InquiryError> {
    let Some(file) = &inquiry.spec().model else { return Ok(Model::built_in()) };
    let model = file.text().ok().and_then(|text| text.parse().ok());
    model.ok_or(InquiryError::Inconsistent("this gateway's release cannot read the workers' model"))
}
