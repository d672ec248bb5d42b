//! A real node in this process, with real files and sockets and a scripted primary.

mod connections;
mod files;
mod parts;
mod rig;
mod runs;
mod transfers;
