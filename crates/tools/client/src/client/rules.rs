//! The rules that a cluster keeps.

use std::sync::atomic::{AtomicU64, Ordering};

use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_api::{
    Conditions, ORDERS_REVISION_HEADER, Rule, RuleCheck, RuleCreation, RuleName, Rules, Stamped, Standings, Wanted,
};
use tidewater_model::VertexId;

use super::Client;
use super::queries::QUERY_LIMIT;
use crate::Error;
use crate::session::ANSWER_LIMIT;

impl Client {
    /// Every stored rule, by name.
    pub async fn rules(&self) -> Result<Vec<Rule>, Error> {
        Ok(self.listing_of_rules().await?.rules)
    }

    async fn listing_of_rules(&self) -> Result<Rules, Error> {
        let listing = self.session.persist(ANSWER_LIMIT, |gateway| async move {
            gateway.fetch::<Rules>(gateway.request(Method::GET, "/v1/rules")).await
        });
        listing.await
    }

    /// Stores a rule. Another of that name is refused with 409, unless this one may `replace` it.
    pub async fn create_rule(&self, name: &str, conditions: Conditions, replace: bool) -> Result<Rule, Error> {
        let Conditions { when, until } = conditions.clone();
        let creation = RuleCreation { name: name.into(), when, until, replace };
        self.change_rule("/v1/rules/create", &creation, name, Some(conditions)).await
    }

    /// Drops a rule, if there is one of that name.
    pub async fn drop_rule(&self, name: &str) -> Result<(), Error> {
        self.change_rule("/v1/rules/drop", &RuleName { name: name.into() }, name, None).await.map(|_: RuleName| ())
    }

    /// An attempt that was given up may be carried out much later, so each holds only if no order has come since the
    /// rules were read. It is made again unless that order has changed this rule to something else than is `wanted`.
    async fn change_rule<T: DeserializeOwned>(
        &self,
        path: &str,
        order: &impl Serialize,
        name: &str,
        wanted: Option<Conditions>,
    ) -> Result<T, Error> {
        let read = async || {
            let Rules { rules, orders_revision } = self.listing_of_rules().await?;
            Ok::<_, Error>((rules.into_iter().find(|it| it.name == name).map(|it| it.conditions), orders_revision))
        };
        let ((seen, mut revision), body) = (read().await?, &serde_json::to_vec(order).expect("it is plain data"));
        let mut may_be_done = false;
        loop {
            let attempts = &AtomicU64::new(0);
            let posting = self.session.persist(ANSWER_LIMIT, |gateway| async move {
                attempts.fetch_add(1, Ordering::Relaxed);
                let request = gateway.request(Method::POST, path).header(CONTENT_TYPE, "application/json");
                let request =
                    revision.into_iter().fold(request, |it, revision| it.header(ORDERS_REVISION_HEADER, revision));
                gateway.fetch(request.body(body.clone())).await
            });
            let mut problem = match posting.await {
                Err(Error::Refused(problem)) if problem.status == 412 => problem,
                outcome => return outcome,
            };
            // If an attempt may have applied, a rule that is as it was seen may have been put back.
            may_be_done |= attempts.load(Ordering::Relaxed) > 1;
            let found;
            (found, revision) = read().await?;
            if found != wanted && (found != seen || may_be_done) {
                problem.detail = format!("somebody else may have changed the rule {name} meanwhile; look at it again");
                return Err(Error::Refused(problem));
            }
        }
    }

    /// How up to [`CHECKED_IDS_MAX`](tidewater_api::CHECKED_IDS_MAX) numbers stand by a rule. `P` has the fields of its alerts.
    pub async fn check_rule<P: DeserializeOwned>(
        &self,
        rule: &Conditions,
        ids: &[VertexId],
        wanted: Wanted,
    ) -> Result<Stamped<Standings<P>>, Error> {
        self.standings(&RuleCheck { rule: rule.clone(), ids: ids.to_vec(), marks_after: None }, wanted).await
    }

    /// The same, perhaps with their recent marks.
    pub async fn standings<P: DeserializeOwned>(
        &self,
        check: &RuleCheck,
        wanted: Wanted,
    ) -> Result<Stamped<Standings<P>>, Error> {
        let body = &serde_json::to_vec(check).expect("plain data always serialises");
        let checking = self.session.persist(QUERY_LIMIT, |gateway| async move {
            let request = gateway.request(Method::POST, "/v1/rules/check").header(CONTENT_TYPE, "application/json");
            gateway.fetch::<Stamped<_>>(request.query(&self.session.not_behind(wanted)).body(body.clone())).await
        });
        checking.await.inspect(|answer| self.session.saw(answer.superstep, answer.cutoff))
    }
}
