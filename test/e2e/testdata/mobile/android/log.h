// Stands in for the header of the Android NDK that the generated binding includes.
#pragma once

#include <stdio.h>
#include <stdlib.h>

enum { ANDROID_LOG_INFO, ANDROID_LOG_FATAL };

#define __android_log_print(priority, tag, ...) (fprintf(stderr, __VA_ARGS__), fputc('\n', stderr))
