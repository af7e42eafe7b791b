/* Tenure's client, as a plain C interface.
 *
 * A client keeps a session with one cluster, on a thread of its own, so its lease is renewed
 * through a long frame. Game code never runs on that thread. A call returns at once, and its
 * outcome comes later from tenure_poll:
 *
 *   tenure_options options = {sizeof options};
 *   options.hosts = "eu-1:7400,eu-2:7400,eu-3:7400";
 *   options.group = "1x9k2ab";
 *   tenure_client client;
 *   tenure_connect(&options, 1, &client);
 *   tenure_activate(client, tenure_text("inventory"), tenure_text("ada"), NULL, 2);
 *
 *   // In each frame:
 *   tenure_event event = {sizeof event};
 *   while (tenure_poll(client, 0, &event) == TENURE_OK && event.kind != TENURE_EVENT_NONE) { ... }
 *
 * Threads.  Any thread may call any function. None blocks, unless it is given a `wait_ms`.
 * Calls.    A function with a `tag` starts a call. If it returns TENURE_OK, exactly one
 *           TENURE_EVENT_DONE with that tag follows. Otherwise none does, nothing was sent, and
 *           tenure_last_error says why. The tag is the caller's own number, and may be anything.
 * Handles.  They are numbers that are never 0 and never used again, so one that has ended gives
 *           TENURE_BAD_HANDLE.
 * Memory.   Arguments are copied before a function returns. The caller frees nothing but handles.
 * Growth.   Zero each struct, and set its `struct_size`. Later releases add fields only at the end,
 *           and may add codes and kinds of event. Pass over an event of a kind that you do not
 *           know, and treat a code that you do not know as a refusal.
 */
#ifndef TENURE_H
#define TENURE_H

#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if !defined(_WIN32)
#define TENURE_API __attribute__((visibility("default")))
#elif defined(TENURE_BUILDING)
#define TENURE_API __declspec(dllexport)
#else
#define TENURE_API __declspec(dllimport)
#endif

#ifdef __cplusplus
extern "C" {
#endif

/* ---- Values ---- */

/** A link to one cluster. One is enough for a game server. */
typedef uint64_t tenure_client;

/** One grant of one object. */
typedef uint64_t tenure_object;

/** A state, or UTF-8 text. `data` may be NULL if `size` is 0. The library's own end in a NUL. */
typedef struct tenure_bytes {
  const char* data;
  size_t size;
} tenure_bytes;

/** The bytes of a C string. */
static inline tenure_bytes tenure_text(const char* text) {
  tenure_bytes bytes = {text, text ? strlen(text) : 0};
  return bytes;
}

/** The largest state, in bytes. */
#define TENURE_MAX_STATE_BYTES 4194304

/** Every failure but TENURE_UNKNOWN and TENURE_CANCELLED says that nothing was granted or saved. */
typedef int32_t tenure_code;
enum {
  TENURE_OK = 0,

  /* The protocol's codes, each one above its number in client.proto. */
  TENURE_UNKNOWN = 1, /**< The call may have taken effect. See tenure_write. */
  TENURE_OWNED = 2,
  TENURE_STALE_EPOCH = 3, /**< The object is no longer owned. Activate it again. */
  TENURE_WRONG_VERSION = 4,
  TENURE_SESSION_EXPIRED = 5,
  TENURE_NOT_FOUND = 6,
  TENURE_NOT_JOINED = 7,
  TENURE_UNAVAILABLE = 8,
  TENURE_STRANDED = 9,
  TENURE_LOST = 10,
  TENURE_RULES_UNMET = 11,
  TENURE_OVERLOADED = 12,
  TENURE_TOO_LARGE = 13,
  TENURE_INVALID = 14, /**< Also any bad argument. */
  TENURE_FORBIDDEN = 15,
  TENURE_CHANGE_PENDING = 16,
  TENURE_MIXED_CHANGE = 17,
  TENURE_CONFLICT = 18,
  TENURE_FULL = 19,      /**< An inbox or outbox has no room. */
  TENURE_TOO_OLD = 20,   /**< The receiver can no longer tell whether it has had this post. */
  TENURE_NOT_EMPTY = 21, /**< The object has letters, which a delete would destroy. */

  /* The library's own. */
  TENURE_BAD_HANDLE = 1001, /**< It never was a handle of that kind, or it has ended. */
  TENURE_CANCELLED = 1002,  /**< See tenure_cancel. */
  TENURE_CLOSED = 1003,     /**< The client is closed, or closing. */
  TENURE_INTERNAL = 1004    /**< The process is out of memory or threads. */
};

/** The code's name without its prefix, such as "STALE_EPOCH". Never NULL. */
TENURE_API const char* tenure_code_name(tenure_code code);

/** Why a function last failed on this thread. Never NULL; good until another fails there. */
TENURE_API const char* tenure_last_error(void);

/** The library's release, such as "0.4.0". */
TENURE_API const char* tenure_version(void);

/* ---- A client ---- */

/** Strings end in a NUL. NULL or 0 gives the default. */
typedef struct tenure_options {
  uint32_t struct_size;
  /** How long a call is repeated, beside any wait for an owner. 15,000; less than a day. */
  uint32_t timeout_ms;
  /** Required: three or more hosts of one cluster, as "host:port,host:port,[::1]:port". */
  const char* hosts;
  /** The group's id, as `tenure status` shows it. Without TLS it is required beyond loopback, here
   * or in the environment's TENURE_GROUP. */
  const char* group;
  /** Shown to claimants that find this client's objects owned. "game server"; 256 bytes at most. */
  const char* label;
  /** Turns mutual TLS on: the file from `tenure certs game-server`, or a folder of tls.key, tls.crt
   * and ca.crt. If it is replaced, the next connection uses the new one. */
  const char* tls_file;
} tenure_options;

/**
 * Makes a client. The call is done when its first session is open, or fails after the timeout.
 * Other calls need not wait for that. The client goes on trying until it is closed, and opens a new
 * session whenever one ends. End the handle with tenure_destroy.
 */
TENURE_API tenure_code tenure_connect(const tenure_options* options, uint64_t tag,
                                      tenure_client* client);

/**
 * Ends ownership of every object at once, and refuses further calls. Writes, mints and deletes
 * under way get up to the timeout to finish. Then the session is closed, which frees its
 * objects, and any other call fails. This call's event is the client's last.
 */
TENURE_API tenure_code tenure_close(tenure_client client, uint64_t tag);

/**
 * Closes the client if need be, and waits up to `wait_ms` for that. Then it stops the thread, drops
 * the events that were not polled, and ends the handles of the client and its objects. If the
 * cluster could not be told in time, the objects are free one lease later.
 */
TENURE_API tenure_code tenure_destroy(tenure_client client, uint32_t wait_ms);

/* ---- Becoming an owner ---- */

/** What a claim does if the object has an owner. */
enum {
  TENURE_IF_OWNED_FAIL = 0, /**< Fails with TENURE_OWNED. */
  TENURE_IF_OWNED_WAIT = 1, /**< Queues, and the owner is told that the object is wanted. */
  TENURE_IF_OWNED_TAKE = 2  /**< Gives the owner 2 s to save and release, then revokes its grant. */
};

/** The flags of a claim. */
enum {
  TENURE_CREATE = 1,     /**< Creates an absent object, which is otherwise TENURE_NOT_FOUND. */
  TENURE_ACCEPT_LOSS = 2 /**< Starts an object again, empty, which is otherwise TENURE_LOST. */
};

typedef struct tenure_claim {
  uint32_t struct_size;
  int32_t if_owned;
  uint32_t flags;
  /** The longest wait for an owner, up to 60,000. 0 means 30,000. */
  uint32_t wait_ms;
} tenure_claim;

/**
 * Becomes the owner of an object, whose handle is in the event. A NULL claim is one of zeros.
 * Claimants on the same client take turns like any others. After TENURE_UNKNOWN there is nothing
 * to do: the client finds and releases any grant.
 */
TENURE_API tenure_code tenure_activate(tenure_client client, tenure_bytes class_name,
                                       tenure_bytes id, const tenure_claim* claim, uint64_t tag);

/** An object's class and id. This struct never grows. */
typedef struct tenure_name {
  tenure_bytes class_name;
  tenure_bytes id;
} tenure_name;

/**
 * Becomes the owner of 1 to 100 different objects, of any classes, or of none. Rivals for the same
 * objects neither split them nor deadlock. The claim's `wait_ms` is for the whole call. The event
 * has the handles as `objects`, or else the failure of the first object to be refused or lost.
 *
 * On the way an object may be granted and released again, and a creation, move or eviction is not
 * undone. So know a new object by its version, 0, and not by TENURE_CREATED.
 */
TENURE_API tenure_code tenure_activate_together(tenure_client client, const tenure_name* names,
                                                size_t count, const tenure_claim* claim,
                                                uint64_t tag);

/**
 * Creates and owns an object under an id that Tenure chooses. `state` may be NULL; otherwise it is
 * saved as version 1 in the same commit.
 */
TENURE_API tenure_code tenure_mint(tenure_client client, tenure_bytes class_name,
                                   const tenure_bytes* state, uint64_t tag);

/**
 * Gives up the activations and mints with this tag. If it returns TENURE_OK, their events say
 * TENURE_CANCELLED: any grant is released, and a minted object is deleted. An activation may still
 * have created its object. TENURE_NOT_FOUND means that the event has already been polled. After
 * tenure_close it is too late for a mint, and the answer is TENURE_CLOSED.
 */
TENURE_API tenure_code tenure_cancel(tenure_client client, uint64_t tag);

/**
 * Says that this server will soon activate the object, which is then brought to this cluster once
 * it is free. `flags` is 0, or TENURE_CREATE if the name may be new. It is sent once, and the event
 * has TENURE_ACCEPTED unless the cluster turned it away.
 */
TENURE_API tenure_code tenure_prefetch(tenure_client client, tenure_bytes class_name,
                                       tenure_bytes id, uint32_t flags, uint64_t tag);

/* ---- Owning. Calls on one object run in the order made. ---- */

/**
 * 1 while the object is owned. It turns 0, for good, before anyone else can be granted the object.
 * It reads a clock that counts suspension, so it is right straight after a pause, when
 * TENURE_EVENT_LOST may not have come yet. Ask before each act on the object. 0 for a bad handle.
 */
TENURE_API int32_t tenure_is_owned(tenure_object object);

/** Why ownership ended unasked. */
enum {
  TENURE_LOSS_NONE = 0,
  TENURE_LOSS_SESSION_ENDED = 1,  /**< The session was not renewed within its lease. */
  TENURE_LOSS_CLIENT_CLOSED = 2,  /**< The client was closed, or its thread ran out of memory. */
  TENURE_LOSS_STANDING_ENDED = 3, /**< The cluster was cut off or retired. */
  TENURE_LOSS_TAKEN = 4,          /**< By another client. */
  TENURE_LOSS_TAKEN_HERE = 5,     /**< By another claimant on this client. */
  TENURE_LOSS_WRITE_UNKNOWN = 6   /**< It gave way while a write was unsettled. */
};

/** The flags of an object. */
enum {
  TENURE_CREATED = 1,    /**< This activation created it. */
  TENURE_WANTED = 2,     /**< Someone has waited for it since it was granted. */
  TENURE_ROAMED = 4,     /**< It came from another cluster for this activation. */
  TENURE_CONTENDED = 8,  /**< An owner or an earlier claimant was in the way. */
  TENURE_TAKEN_OVER = 16 /**< The last owner did not release it. */
};

typedef struct tenure_object_info {
  uint32_t struct_size;
  uint32_t flags;
  tenure_bytes class_name;
  tenure_bytes id;
  /** Higher for every later grant: a fencing token for other systems. */
  uint64_t epoch;
  /** The session that it was granted to. */
  uint64_t session;
  /** 0 for a new object, and one more for each acknowledged write. */
  uint64_t version;
  /** As granted or last acknowledged. */
  tenure_bytes state;
  int32_t loss;
  uint32_t reserved;
  /** When it falls due, as granted or last acknowledged; 0 for never. */
  uint64_t due_at_ms;
} tenure_object_info;

/**
 * Describes an object, owned or not, with no call to a host. The bytes are good until this thread
 * next calls this function, or ends.
 */
TENURE_API tenure_code tenure_describe(tenure_object object, tenure_object_info* info);

/**
 * Saves a new state. It is done once every replica has synced it.
 *
 * After TENURE_UNKNOWN the object is still owned. Writing the same bytes repeats that write, and
 * success then means that it was saved, once. Any other write, a read or tenure_inbox settles it
 * first. The next write still counts as the repeat if it has the same bytes and letters. With no
 * further call, the object is given up as soon as someone else claims it. A later call that is
 * refused, even with the same bytes, says nothing of whether the unknown write was saved.
 */
TENURE_API tenure_code tenure_write(tenure_object object, tenure_bytes state, uint64_t tag);

/** Asks the cluster for the state, which also proves that the grant stands. */
TENURE_API tenure_code tenure_read(tenure_object object, uint64_t tag);

/** Saves a last state and lets go, in one commit. Ownership ends at once, however it fails. */
TENURE_API tenure_code tenure_write_and_release(tenure_object object, tenure_bytes state,
                                                uint64_t tag);

/**
 * Lets go. Ownership ends at once, and the calls before it still run. It succeeds if the object is
 * already let go or lost. After a failure the client goes on trying.
 */
TENURE_API tenure_code tenure_release(tenure_object object, uint64_t tag);

/** Deletes the object, unless it has letters. Ownership ends at once, however it fails. */
TENURE_API tenure_code tenure_delete(tenure_object object, uint64_t tag);

/** The same, and destroys the letters in its inbox or on their way there. */
TENURE_API tenure_code tenure_delete_with_letters(tenure_object object, uint64_t tag);

/**
 * Ends the handle, which every granted object needs, even one that is released or lost. If the
 * object is still owned it is released, after the calls before this. Their events still come.
 */
TENURE_API tenure_code tenure_free(tenure_object object);

/* ---- Moving value between objects. The structs of this part never grow. ---- */

/** A letter to send. It arrives exactly once, or returns to the sender's inbox. */
typedef struct tenure_outgoing {
  tenure_bytes class_name;
  tenure_bytes id;
  /** 16 KiB at most. */
  tenure_bytes body;
  /** How long it waits for a receiver that is full or out of reach. 0 means a day. */
  uint64_t return_after_ms;
} tenure_outgoing;

/** A letter in an inbox. */
typedef struct tenure_letter {
  uint64_t id;
  /** The sender; empty for a post. Of a returned letter, the object that it was meant for. */
  tenure_bytes from_class;
  tenure_bytes from_id;
  tenure_bytes body;
  /** Unless TENURE_OK, this object sent it, and it could not be delivered for this reason. */
  tenure_code returned;
  uint32_t reserved;
} tenure_letter;

/** One object's next write, with the letters that leave with it, and the ids of those it consumes.
 */
typedef struct tenure_part {
  tenure_object object;
  tenure_bytes state;
  const tenure_outgoing* send;
  size_t send_count;
  const uint64_t* consume;
  size_t consume_count;
} tenure_part;

/** The flag of tenure_save. */
enum { TENURE_THEN_RELEASE = 1 };

/**
 * Saves the parts, all or none, whoever dies.
 *
 * With one part it is tenure_write, or with TENURE_THEN_RELEASE tenure_write_and_release, and a
 * repeat needs the same letters as well as the same bytes.
 *
 * Two to eight are an atomic write, of different objects of one client, which sends no letter and
 * releases nothing. Its event names no object. After TENURE_UNKNOWN all the objects are given up,
 * and activating them again shows whether they were saved.
 */
TENURE_API tenure_code tenure_save(const tenure_part* parts, size_t count, uint32_t flags,
                                   uint64_t tag);

/** Asks for the letters that no saved write has consumed. They keep no order. */
TENURE_API tenure_code tenure_inbox(tenure_object object, uint64_t tag);

/**
 * Puts a letter in the inbox of an object that this client need not own. It is safe to repeat with
 * the same key and time, from any process; the event then has TENURE_REPEAT. The time is when the
 * key was made, in milliseconds since 1970. Every failure that may pass is TENURE_UNKNOWN.
 */
TENURE_API tenure_code tenure_post(tenure_client client, tenure_bytes class_name, tenure_bytes id,
                                   tenure_bytes key, uint64_t issued_at_ms, tenure_bytes body,
                                   uint64_t tag);

/** Asks for an object's last saved state, version and `state_tag`. It is neither owned, moved nor
 * disturbed. */
TENURE_API tenure_code tenure_look(tenure_client client, tenure_bytes class_name, tenure_bytes id,
                                   uint64_t tag);

/**
 * Saves the next version of an object that has no owner, where it lies. `state_tag` is from the
 * event of a look, or of the update before. TENURE_CONFLICT says that the object was changed,
 * activated or moved since then: look again, and repeat. Do not do so after TENURE_UNKNOWN, as the
 * state may have been saved.
 */
TENURE_API tenure_code tenure_update(tenure_client client, tenure_bytes class_name, tenure_bytes id,
                                     tenure_bytes state_tag, tenure_bytes state, uint64_t tag);

/* ---- Due times, in milliseconds since 1970. 0 means never. ---- */

/** In place of a due time: the object keeps the one that it has, as it does in any other write. */
#define TENURE_KEEP_DUE UINT64_MAX

/** tenure_save, with a due time for each part. A repeat needs the same times. */
TENURE_API tenure_code tenure_save_due(const tenure_part* parts, const uint64_t* due_at_ms,
                                       size_t count, uint32_t flags, uint64_t tag);

/** tenure_mint, with a due time. */
TENURE_API tenure_code tenure_mint_due(tenure_client client, tenure_bytes class_name,
                                       const tenure_bytes* state, uint64_t due_at_ms, uint64_t tag);

/** tenure_update, with a due time. */
TENURE_API tenure_code tenure_update_due(tenure_client client, tenure_bytes class_name,
                                         tenure_bytes id, tenure_bytes state_tag,
                                         tenure_bytes state, uint64_t due_at_ms, uint64_t tag);

/**
 * Becomes the owner of an object of this cluster whose due time has come, and which has no owner.
 * If there is none within `wait_ms`, the call succeeds, and its event's `object` is 0. An object
 * stays due, and is given out again, until it is deleted or a write changes its time. The call can
 * be given up with tenure_cancel.
 */
TENURE_API tenure_code tenure_claim_due(tenure_client client, tenure_bytes class_name,
                                        uint32_t wait_ms, uint64_t tag);

/* ---- Events ---- */

enum {
  TENURE_EVENT_NONE = 0,   /**< There is none just now. */
  TENURE_EVENT_DONE = 1,   /**< A call has ended. */
  TENURE_EVENT_WANTED = 2, /**< Someone claims `object`. A mere wait may be ignored. */
  TENURE_EVENT_LOST = 3,   /**< Ownership of `object` ended unasked. Stop acting on it. */
  TENURE_EVENT_MAIL = 4,   /**< The inbox of `object` may have a new letter. */
  /** After WANTED: the claim is a take, or the cluster is retired. Save and release, within 2 s. */
  TENURE_EVENT_TAKING = 5
};

/** Which function started a call. */
enum {
  TENURE_CALL_CONNECT = 1,
  TENURE_CALL_CLOSE = 2,
  TENURE_CALL_ACTIVATE = 3,
  TENURE_CALL_MINT = 4,
  TENURE_CALL_PREFETCH = 5,
  TENURE_CALL_WRITE = 6,
  TENURE_CALL_READ = 7,
  TENURE_CALL_WRITE_AND_RELEASE = 8,
  TENURE_CALL_RELEASE = 9,
  TENURE_CALL_DELETE = 10,
  TENURE_CALL_DELETE_WITH_LETTERS = 11,
  TENURE_CALL_ATOMIC_WRITE = 12,
  TENURE_CALL_INBOX = 13,
  TENURE_CALL_POST = 14,
  TENURE_CALL_LOOK = 15,
  TENURE_CALL_ACTIVATE_TOGETHER = 16,
  TENURE_CALL_UPDATE = 17,
  TENURE_CALL_CLAIM_DUE = 18
};

/** The flags of an event. */
enum {
  TENURE_ACCEPTED = 1, /**< The cluster took the prefetch on. */
  TENURE_RELAXED = 2,  /**< The write's replicas bend a `prefer` rule. */
  TENURE_REPEAT = 4    /**< The post had been delivered before. */
};

/** A field that does not apply is 0 or empty. No `data` is NULL. */
typedef struct tenure_event {
  uint32_t struct_size;
  int32_t kind;
  /** With DONE: the function, its outcome, and the tag that it was given. */
  int32_t call;
  tenure_code code;
  uint64_t tag;
  /** The object concerned. A successful activation or mint gives a new handle, for tenure_free. */
  tenure_object object;
  /** The version that was granted, written, read or seen. */
  uint64_t version;
  /** The state that was granted, read or seen. */
  tenure_bytes state;
  /** What went wrong, and what to do about it. */
  tenure_bytes message;
  /** With TENURE_OWNED. */
  tenure_bytes owner_label;
  tenure_bytes owner_cluster;
  uint32_t flags;
  /** With LOST. */
  int32_t loss;
  /** With a failure, if the host said when to try again. */
  uint32_t retry_after_ms;
  /** With a failure of a call on several objects: the index of the one that it came from. */
  uint32_t part;
  /** With tenure_inbox. NULL if there are none. */
  const tenure_letter* letters;
  size_t letter_count;
  /** With tenure_activate_together: new handles, in the order asked. NULL if it failed. */
  const tenure_object* objects;
  size_t object_count;
  /** With tenure_look and tenure_update: names the state that was seen or saved. */
  tenure_bytes state_tag;
  /** The due time that was granted, read or seen. */
  uint64_t due_at_ms;
} tenure_event;

/**
 * Takes the client's next event, waiting up to `wait_ms` for one; a game loop passes 0. The bytes
 * are good until this thread next polls, or ends. WANTED, TAKING and LOST each come at most once
 * for an object, and MAIL any number of times: after the event that granted it, and not once it is
 * freed.
 *
 * Returns TENURE_CLOSED once the client is closed and every event has been taken. At most 200,000
 * calls may be under way or waiting to be polled. Past that, only those that let go are started.
 */
TENURE_API tenure_code tenure_poll(tenure_client client, uint32_t wait_ms, tenure_event* event);

#ifdef __cplusplus
}
#endif

#endif
