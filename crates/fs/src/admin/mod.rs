//! What an administrator can have a mounted volume do.

mod at_rest;
mod features;
mod grow;
mod orders;
mod publish;
mod quotas;
mod trash;

pub use at_rest::{FileAtRest, GroupAtRest};
pub use features::order_features;
pub use grow::order_growth;
pub(crate) use quotas::unless_deleted;
pub use quotas::{LimitChange, NewLimit, QuotaReport, Statfs};
pub use trash::PolicyChange;
