//! Two ways to run a batch's tasks. With each, the caller runs the first itself.

#![allow(unsafe_code)]

use std::{
    hint::spin_loop,
    ptr::null_mut,
    sync::{
        Once,
        atomic::{
            AtomicPtr,
            Ordering::{Acquire, Release},
        },
    },
    thread,
};

use kvkeep_master::Task;

const MOST_WORKERS: usize = 7;

#[repr(align(128))]
struct Mailbox(AtomicPtr<()>);

static MAILBOXES: [Mailbox; MOST_WORKERS] = [const { Mailbox(AtomicPtr::new(null_mut())) }; MOST_WORKERS];
static STARTED: [Once; MOST_WORKERS] = [const { Once::new() }; MOST_WORKERS];

/// On threads that sleep between batches, and take whichever task is next.
pub fn run_on_pool(tasks: &mut [Task]) {
    let Some((ours, others)) = tasks.split_first_mut() else { return };
    rayon::in_place_scope(|scope| {
        others.iter_mut().for_each(|task| scope.spawn(|_| task()));
        ours();
    });
}

/// Task `n` always runs on the same spinning thread, so its disks stay in that core's cache. Only for the main thread's
/// batches: snapshots run their tasks in turn.
pub fn run_on_owners(tasks: &mut [Task]) {
    if thread::current().name() != Some("main") || !(1..=MOST_WORKERS + 1).contains(&tasks.len()) {
        return tasks.iter_mut().for_each(|task| task());
    }
    let (ours, others) = tasks.split_first_mut().expect("there is a task");
    for ((task, mailbox), started) in others.iter_mut().zip(&MAILBOXES).zip(&STARTED) {
        started.call_once(|| drop(thread::spawn(|| serve(mailbox))));
        mailbox.0.store(std::ptr::from_mut(task).cast(), Release);
    }
    ours();
    while MAILBOXES.iter().any(|mailbox| !mailbox.0.load(Acquire).is_null()) {
        spin_loop();
    }
}

fn serve(mailbox: &Mailbox) {
    loop {
        // SAFETY: the sender leaves the task alone, and keeps it alive, until the mailbox is empty again.
        if let Some(task) = unsafe { mailbox.0.load(Acquire).cast::<Task>().as_mut() } {
            task();
            mailbox.0.store(null_mut(), Release);
        }
        spin_loop();
    }
}
