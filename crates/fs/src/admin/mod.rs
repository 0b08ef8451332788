//! What an administrator can have a mounted volume do.

mod features;
mod grow;
mod orders;
mod publish;

pub use features::order_features;
pub use grow::order_growth;
