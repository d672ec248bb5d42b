//! The real replica in a simulated group. Times here are simulated, so they don't depend on the machine.

mod founding;
mod lagging;
mod overruling;
mod parted;
mod random;
mod stories;
mod world;
