//! What a gateway does with a request before it looks at the cluster: who may ask, how much, and what the bytes say.
//!
//! | Modules | Job |
//! |---|---|
//! | [`security`] | Tokens, certificates and the audit log |
//! | [`http`] | Taking requests apart |
//! | [`budget`] | What one client may take, and shedding reads |
//! | [`parse`] | From a request's body to a batch |
//! | [`refusal`], [`limits`] and the other files | What all of the above share with the gateway |

pub mod budget;
pub mod http;
pub mod limits;
pub mod parse;
pub mod refusal;
pub mod security;
pub mod stamps;
pub mod wall_clock;
