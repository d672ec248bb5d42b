//! What every master knows about making a cluster, lost history and disks that have gone.

pub(crate) mod departures;
pub(crate) mod deputies;
pub(crate) mod founding;
pub(crate) mod lender_alarms;
pub(crate) mod recoveries;
