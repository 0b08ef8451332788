//! What an administrator can have a mounted volume do.

mod at_rest;
mod features;
mod grow;
mod luns;
mod orders;
mod publish;
mod quotas;
mod trash;

pub use at_rest::{FileAtRest, GroupAtRest};
pub use features::order_features;
pub use grow::order_growth;
pub use luns::{Move, Newcomer, locate_luns, move_lun, order_lun, prepare_lun};
pub(crate) use quotas::unless_deleted;
pub use quotas::{LimitChange, NewLimit, QuotaReport, Statfs};
pub use trash::PolicyChange;
