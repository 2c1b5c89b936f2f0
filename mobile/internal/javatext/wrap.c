//go:build android || javabinding

#include <jni.h>

// nstring is the type of that name in gobind's seq_android.h.
typedef struct {
	unsigned char *bytes;
	jsize length;
} nstring;

// The reference is weak because cgo also links this package without the binding.
__attribute__((weak)) nstring __real_go_seq_from_java_string(JNIEnv *env, jstring text);

// Returns gobind's UTF-8 encoding of text, with the invalid sequence ED BF BD for each unpaired surrogate.
nstring __wrap_go_seq_from_java_string(JNIEnv *env, jstring text) {
	nstring encoded = __real_go_seq_from_java_string(env, text);
	jsize unit_index = 0;
	for (jsize offset = 0; offset < encoded.length; offset++) {
		unsigned char *sequence = encoded.bytes + offset;
		if (sequence[0] == 0xEF && sequence[1] == 0xBF && sequence[2] == 0xBD) {
			jchar unit;
			(*env)->GetStringRegion(env, text, unit_index, 1, &unit);
			if (unit != 0xFFFD) {
				sequence[0] = 0xED;
			}
		}
		if ((sequence[0] & 0xC0) != 0x80) {
			unit_index += sequence[0] >= 0xF0 ? 2 : 1;
		}
	}
	return encoded;
}
