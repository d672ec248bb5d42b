//! The real replica in a simulated group. Times here are simulated, so they don't depend on the machine.

mod founding;
mod growth;
mod lagging;
mod random;
mod recoveries;
mod stories;
mod world;
