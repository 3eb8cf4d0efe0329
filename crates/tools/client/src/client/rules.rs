//! The rules that a cluster keeps.

use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use serde::de::DeserializeOwned;
use tidewater_api::{Conditions, Rule, RuleCheck, RuleCreation, RuleName, Rules, Stamped, Standings, Wanted};
use tidewater_model::VertexId;

use super::Client;
use super::queries::QUERY_LIMIT;
use crate::Error;
use crate::session::ANSWER_LIMIT;

impl Client {
    /// Every stored rule, by name.
    pub async fn rules(&self) -> Result<Vec<Rule>, Error> {
        let listing = self.session.persist(ANSWER_LIMIT, |gateway| async move {
            gateway.fetch::<Rules>(gateway.request(Method::GET, "/v1/rules")).await
        });
        Ok(listing.await?.rules)
    }

    /// Stores a rule. Another of that name is refused with 409, unless this one may `replace` it.
    pub async fn create_rule(&self, name: &str, conditions: Conditions, replace: bool) -> Result<Rule, Error> {
        let Conditions { when, until } = conditions;
        let creation = RuleCreation { name: name.into(), when, until, replace };
        self.session.post_json("/v1/rules/create", &creation, ANSWER_LIMIT).await
    }

    /// Drops a rule, if there is one of that name.
    pub async fn drop_rule(&self, name: &str) -> Result<(), Error> {
        self.session
            .post_json("/v1/rules/drop", &RuleName { name: name.into() }, ANSWER_LIMIT)
            .await
            .map(|_: RuleName| ())
    }

    /// How up to [`CHECKED_IDS_MAX`](tidewater_api::CHECKED_IDS_MAX) numbers stand by a rule. `P` has the fields of its alerts.
    pub async fn check_rule<P: DeserializeOwned>(
        &self,
        rule: &Conditions,
        ids: &[VertexId],
        wanted: Wanted,
    ) -> Result<Stamped<Standings<P>>, Error> {
        let check = RuleCheck { rule: rule.clone(), ids: ids.to_vec() };
        let body = &serde_json::to_vec(&check).expect("plain data always serialises");
        let checking = self.session.persist(QUERY_LIMIT, |gateway| async move {
            let request = gateway.request(Method::POST, "/v1/rules/check").header(CONTENT_TYPE, "application/json");
            gateway.fetch::<Stamped<_>>(request.query(&self.session.not_behind(wanted)).body(body.clone())).await
        });
        checking.await.inspect(|answer| self.session.saw(answer.superstep, answer.cutoff))
    }
}
