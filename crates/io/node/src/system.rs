//! Threads and random ids, from the operating system.

use std::{
    io,
    sync::Arc,
    thread::{self, Thread},
};

use rustix::rand::{GetRandomFlags, getrandom};

pub(crate) fn spawn<T: Send + Sync + 'static>(name: &str, with: &Arc<T>, run: fn(&Arc<T>)) -> io::Result<Thread> {
    let with = with.clone();
    Ok(thread::Builder::new().name(name.into()).stack_size(512 << 10).spawn(move || run(&with))?.thread().clone())
}

pub(crate) fn random_id<Id: From<u128>>() -> io::Result<Id> {
    let mut bytes = [0; 16];
    getrandom(&mut bytes, GetRandomFlags::empty())?;
    Ok(u128::from_le_bytes(bytes).into())
}
