//! `kvkeep_result`, and the memory behind its pointers.

use std::{
    ffi::{CString, c_char},
    ptr,
};

use kvkeep::{CallError, Chosen, Client, Completion, Error, Operation, Prefix, Status};

#[repr(C)]
pub struct Answer {
    pub status: u32,
    pub origin: u32,
    pub size: u64,
}

#[repr(C)]
pub struct Outcome {
    pub answers: *const Answer,
    pub count: usize,
    pub leading_hits: usize,
    pub load: *const Prefix,
    pub source: usize,
    pub matched: usize,
    pub target: usize,
    pub held: usize,
    pub error: u32,
    pub message: *const c_char,
}

/// What is allocated. C is given a pointer to its first field.
#[repr(C)]
struct Owned {
    outcome: Outcome,
    answers: Vec<Answer>,
    message: CString,
    load: Option<(Prefix, Client)>,
}

/// The client that must close the load, if the operation opens one.
pub fn owner(client: &Client, operation: &Operation<'_>) -> Option<Client> {
    operation.kind().finds_prefix().then(|| client.clone())
}

impl Outcome {
    pub(crate) fn of(completion: Completion, owner: Option<Client>) -> *mut Self {
        let leading_hits = completion.leading_hits();
        let answers = match completion.answers {
            Ok(answers) => answers,
            Err(error) => return Self::failed(error),
        };
        let cause = answers.iter().find_map(|answer| answer.cause).map(|cause| cause.to_string());
        let answers = answers.iter().zip(completion.origins);
        let answers =
            answers.map(|(it, origin)| Answer { status: number(it.status), origin: origin as u32, size: it.size });
        let load = owner.map(|client| (completion.prefix, client));
        Self::allocate(
            answers.collect(),
            leading_hits,
            load,
            completion.chosen.unwrap_or_default(),
            0,
            cause.unwrap_or_default(),
        )
    }

    pub(crate) fn failed(error: Error) -> *mut Self {
        Self::allocate(Vec::new(), 0, None, Chosen::default(), code(&error), error.to_string())
    }

    fn allocate(
        answers: Vec<Answer>,
        leading_hits: usize,
        load: Option<(Prefix, Client)>,
        Chosen { source, matched, target, held }: Chosen,
        error: u32,
        message: String,
    ) -> *mut Self {
        let message = CString::new(message.replace('\0', " ")).expect("it has no NUL");
        let (count, text) = (answers.len(), message.as_ptr());
        let outcome = Self {
            answers: answers.as_ptr(),
            count,
            leading_hits,
            load: ptr::null(),
            source,
            matched,
            target,
            held,
            error,
            message: text,
        };
        let owned = Box::into_raw(Box::new(Owned { outcome, answers, message, load }));
        // SAFETY: it was just allocated, and the load stays where it now is.
        unsafe { (*owned).outcome.load = (*owned).load.as_ref().map_or(ptr::null(), |(load, _)| load) };
        owned.cast()
    }

    /// # Safety
    /// `outcome` came from this module, and is not used again.
    pub(crate) unsafe fn free(outcome: *mut Self) {
        // SAFETY: the caller's promise.
        if let Some((load, client)) = unsafe { Box::from_raw(outcome.cast::<Owned>()) }.load {
            client.close_load(&load);
        }
    }
}

/// `kvkeep_status`.
fn number(status: Status) -> u32 {
    match status {
        Status::Saved => 1,
        Status::Exists => 2,
        Status::Busy => 3,
        Status::Declined => 4,
        Status::Hit => 5,
        Status::Miss => 6,
        Status::Removed => 7,
        Status::Unavailable => 8,
    }
}

/// `kvkeep_error`.
pub fn code(error: &Error) -> u32 {
    match error {
        Error::Call(CallError::Credential(_) | CallError::Refused(_)) => 3,
        Error::Key(_) | Error::Argument(_) | Error::Call(_) => 1,
        Error::Config(_) | Error::Disk(_) => 2,
        Error::Closed | Error::Forked => 4,
        Error::System(_) => 5,
    }
}
