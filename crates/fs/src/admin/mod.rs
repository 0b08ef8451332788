//! What an administrator can have a mounted volume do.

mod at_rest;
mod features;
mod grow;
mod orders;
mod publish;
mod quotas;

pub use at_rest::{FileAtRest, GroupAtRest};
pub use features::order_features;
pub use grow::order_growth;
pub use quotas::{LimitChange, NewLimit, QuotaReport, Statfs};
