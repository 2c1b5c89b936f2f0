package android.content;

/** Stands in for the class of the Android SDK that the generated binding names. */
public class Context {}
